//! Lays the program out so that a node can keep its code in huge pages. See `keelway_node`'s `code.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
}

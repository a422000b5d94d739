//! Sums of weighted scalars, which are reduced once at the end.

use curve25519_dalek::Scalar;

/// The group's order, low half first.
const ORDER: [u128; 2] = [0x14def9dea2f79cd65812631a5cf5d3ed, 1 << 124];

/// Each term is below 2^380, so no number of claims can fill it.
#[derive(Default)]
pub struct Weighted([u64; 8]);

impl Weighted {
    /// None unless `scalar` is below the group's order.
    pub fn add(&mut self, weight: i128, scalar: &[u8; 32]) -> Option<()> {
        let [low, high] = [0, 1].map(|nth| u128::from_le_bytes(scalar.as_chunks().0[nth]));
        if (high, low) >= (ORDER[1], ORDER[0]) {
            return None;
        }
        let (negated, borrow) = ORDER[0].overflowing_sub(low);
        let [low, high] =
            if weight < 0 { [negated, ORDER[1] - high - u128::from(borrow)] } else { [low, high] };
        let (size, words) =
            (weight.unsigned_abs(), [low as u64, (low >> 64) as u64, high as u64, (high >> 64) as u64]);
        for (shift, factor) in [size as u64, (size >> 64) as u64].into_iter().enumerate() {
            let mut carry = 0;
            for (at, sum) in self.0[shift..].iter_mut().enumerate() {
                (*sum, carry) = factor.carrying_mul_add(*words.get(at).unwrap_or(&0), *sum, carry);
            }
        }
        Some(())
    }

    pub fn total(&self) -> Scalar {
        let bytes = self.0.map(u64::to_le_bytes);
        Scalar::from_bytes_mod_order_wide(bytes.as_flattened().try_into().expect("it has 64 bytes"))
    }
}

//! A network on paper, whose members sign whatever a test tells them to.

#![allow(dead_code, reason = "each test uses a part")]

use keelway_format::*;
use std::sync::Arc;

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

pub fn node_key(node: u32) -> SecretKey {
    key(200 + node as u8)
}

/// Each node's member number is its own number.
pub fn members(nodes: &[u32]) -> Vec<Member> {
    let member =
        |&number: &u32| Member { number, node: node_key(number).public(), disk: DiskId([number as u8; 16]) };
    nodes.iter().map(member).collect()
}

/// Three nodes that sit on each of `committees`.
pub fn founding(committees: &[Prefix]) -> Arc<FirstPolicy> {
    let node = |member: Member| NodeInfo {
        key: member.node,
        disk: member.disk,
        name: format!("n{}", member.number),
        operator: key(199).public(),
        site: "main".into(),
        address: format!("127.0.0.1:710{}", member.number),
        url: format!("http://127.0.0.1:700{}", member.number),
    };
    let genesis = Genesis {
        settings: NetworkSettings { members: 3, own_committees: false, tickets: false },
        operators: vec![Operator { key: key(199).public(), name: "operator".into() }],
        nodes: members(&[0, 1, 2]).into_iter().map(node).collect(),
        committees: committees.iter().map(|prefix| (*prefix, vec![0, 1, 2])).collect(),
    };
    let (network, owners) = (Network::Founding(Box::new(genesis)), Owners::one(key(198).public()));
    Arc::new(FirstPolicy { network, name: "roster".into(), owners, changes: Vec::new() })
}

/// A directory with one committee, for every ID.
pub fn directory() -> Directory {
    Directory::new(founding(&[Prefix::default()])).unwrap()
}

pub fn charter(committee: Prefix, generation: u64, new: &[u32], outgoing: &[u32]) -> Charter {
    Charter { committee, generation, members: members(new), outgoing: members(outgoing) }
}

/// Some nodes, signing in the name of one generation of one committee.
#[derive(Clone, Debug)]
pub struct Quorum {
    pub network: NsId,
    pub committee: Prefix,
    pub generation: u64,
    pub nodes: Vec<u32>,
}

impl Quorum {
    /// For the committee of every ID.
    pub fn new(network: NsId, generation: u64, nodes: &[u32]) -> Self {
        Self { network, committee: Prefix::default(), generation, nodes: nodes.to_vec() }
    }

    pub fn sign(&self, index: u64, root: Hash) -> Arc<Certificate> {
        let statement =
            Statement { committee: self.committee, generation: self.generation, term: 1, index, root };
        let sign = |&node: &u32| (node, node_key(node).sign(Purpose::Batch, &statement.digest(self.network)));
        Arc::new(Certificate { statement, signatures: self.nodes.iter().map(sign).collect() })
    }

    /// Certifies `item` as the second of three in batch `index`.
    pub fn certify<T: Item>(&self, index: u64, item: T) -> Certified<T> {
        let tree = ItemTree::new(vec![Hash([1; 32]), item.leaf(), Hash([3; 32])]);
        Certified { item, position: 1, proof: tree.prove([1]), certificate: self.sign(index, tree.root()) }
    }
}

/// The two handovers that move the committee of every ID from nodes 0, 1, 2 to nodes 2, 3, 4.
pub fn move_away(network: NsId) -> [Handover; 2] {
    let all = Prefix::default();
    [
        Quorum::new(network, 1, &[1, 2, 3]).certify(1_000_001, charter(all, 1, &[2, 3, 4], &[0, 1, 2])),
        Quorum::new(network, 2, &[3, 4]).certify(1_000_002, charter(all, 2, &[2, 3, 4], &[])),
    ]
}

/// A new committee of `nodes` that keeps the children at `keeps`.
pub fn decreed(committee: Prefix, keeps: &[Prefix], nodes: &[u32]) -> Decreed {
    let members = members(nodes).into_iter().map(|member| (member, [7; 16])).collect();
    Decreed { committee, keeps: keeps.to_vec(), members, seed: Hash([5; 32]) }
}

/// A write to the roster, signed by the key with this number.
pub fn roster_write(network: NsId, signer: u8, action: Action) -> Write {
    Body::new(network, WriteId::Named { deadline: Time(1), name: [signer; 16] }, action).sign(&key(signer))
}

/// A decree that the founding steward has signed.
pub fn decree(network: NsId, era: Era, committees: Vec<Decreed>) -> Arc<DecreeProof> {
    let decree = Decree { era, lost: vec![node_key(0).public()], courier: node_key(1).public(), committees };
    Arc::new(DecreeProof { rotations: Vec::new(), write: roster_write(network, 198, decree.action()) })
}

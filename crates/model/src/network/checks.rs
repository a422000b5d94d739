//! The searches that the tests run, and wider ones that `keelway-model` runs. [`Bounds`](super::Bounds) explains the text.

use super::Limit;
use super::Rule::{self, *};

/// For each rule, bounds within which every promise holds with it, and one breaks without it.
pub const NEEDS: &[(Rule, &str)] = &[
    (Gate, "nodes=4 founded=ABC writes=1 images=1"),
    (CopiesMakeNoQuorum, "nodes=4 founded=ABC writes=1 copies=2"),
    (CopiesTakeNoVouch, "nodes=4 founded=ABC writes=1 copies=1 vouches=1"),
    (LeftFoldersStay, "nodes=4 founded=ABC victims=ABC writes=1 relocations=1"),
    (Clearance, "nodes=7 founded=G,ABC aims=1DEF victims=ABC moves=1 images=2"),
    (ClearanceNamesStarts, "nodes=7 founded=G,ABC aims=1DEF victims=ABC moves=1 reboots=1 images=2"),
    (FreshRead, "nodes=7 founded=G,ABC aims=1DEF victims=ABC moves=1 images=2"),
    (BirthsCount, "nodes=3 founded=C,A aims=2B victims=A carves=1 moves=1 images=1"),
    (RecordBeforeLeave, "nodes=7 founded=G,ABC aims=1DEF victims=ABC moves=1 images=2"),
    (
        RecordIsReadBack,
        "nodes=6 founded=F,ABC aims=1D heirs=1E victims=AB moves=1 deaths=1 images=1 recoveries=1 unheard=1",
    ),
    (ReadsNeedAQuorum, "nodes=5 founded=ABC,D aims=1E victims=D moves=1 images=1"),
    (OnlyRostersCallTheRoll, "nodes=6 founded=A,B aims=1C victims=B moves=1 images=1"),
    (OnlyRootsTell, "nodes=6 founded=A,B aims=1C victims=DEF moves=1 deaths=3 heals=1"),
    (OutsidersAreNoRecord, "nodes=4 founded=A,B aims=1C victims=B moves=1 images=1"),
    (StayersAreNoRecord, "nodes=5 founded=E,ABC aims=1ABD victims=AB moves=1 images=2"),
    (
        StayersAreNoRecord,
        "nodes=6 founded=F,ABC aims=1ABD heirs=1E victims=A moves=1 images=1 recoveries=1 unheard=2",
    ),
    (WitnessesAreNoRecord, "nodes=4 founded=A,B aims=1C victims=BD moves=1 images=2"),
    (
        OnlyLoggedDecreesCount,
        "nodes=5 founded=A,B aims=0C heirs=1D victims=A moves=1 images=1 recoveries=1 unheard=2",
    ),
    (RollCall, "nodes=6 founded=ABC aims=0DEF victims=ABC moves=1 images=2"),
    (OutsiderMajority, "nodes=7 founded=ABC aims=0DEF victims=ABC moves=1 images=2"),
    (MembersDoNotCount, "nodes=6 founded=ABC aims=0DEF victims=ABC moves=1 images=2"),
    (OutsidersBeforeLeave, "nodes=8 founded=ABC aims=0DEF victims=ABC moves=1 images=2"),
    (EveryList, "nodes=4 founded=A aims=0D victims=A admits=2 moves=1 images=1"),
    (FormerRootsToo, "nodes=4 founded=A roster=1 aims=0B victims=A carves=1 moves=1 images=1"),
    (StewardsRemember, "nodes=4 founded=A,B heirs=0C,1D victims=ABD deaths=3 images=1 recoveries=2"),
    (DropsNeedProof, "nodes=4 founded=A,B heirs=0C,1D victims=ABD deaths=3 images=1 recoveries=2"),
    (DecreesRechecked, "nodes=4 founded=A,B heirs=0C,1D victims=B deaths=1 images=1 recoveries=2 unheard=1"),
    (
        LaterDecreesEndPlans,
        "nodes=4 founded=A,B heirs=0C,1D victims=B deaths=1 images=1 recoveries=2 unheard=1",
    ),
    (CoversChildren, "nodes=3 founded=C,A heirs=1B victims=A carves=1 deaths=1 images=1 recoveries=1"),
    (KeepsLiving, "nodes=4 founded=D,A aims=2B heirs=1C victims=A carves=1 moves=1 deaths=1 recoveries=1"),
    (
        CommittedOnly,
        "nodes=5 founded=E,ABC heirs=1D victims=ABC writes=1 revokes=1 strays=1 deaths=2 recoveries=1",
    ),
    (ResumeNamesFirst, "nodes=5 founded=E,ABC heirs=1D victims=ABC writes=2 strays=1 deaths=2 recoveries=1"),
    (
        ResumeOutranksSize,
        "nodes=4 founded=D,A heirs=1BC,1B victims=C writes=2 deaths=1 recoveries=2 unheard=1",
    ),
    (
        CarriesHandovers,
        "nodes=4 founded=A,B aims=1C heirs=0D victims=AB moves=1 deaths=1 images=1 recoveries=1",
    ),
    (
        RosterWaitsForDecree,
        "nodes=4 founded=A,B aims=1C heirs=0D victims=AB moves=1 deaths=1 images=1 recoveries=1",
    ),
    (DecreeNamesStarts, "nodes=4 founded=D,A heirs=1B victims=AB deaths=1 images=1 recoveries=2"),
    (DecreeInRoster, "nodes=5 founded=E,ABC heirs=1D victims=ABC deaths=3 images=3 recoveries=1"),
    (InLatestRoster, "nodes=4 founded=A,B heirs=0C,1D victims=B deaths=1 images=1 recoveries=2 unheard=1"),
    (DecreeAtOutsiders, "nodes=4 founded=A heirs=0B victims=A deaths=1 images=1 recoveries=1"),
    (DecreeAtMembers, "nodes=5 founded=E,ABC heirs=1D victims=ABC deaths=1 recoveries=1 unheard=1"),
    (
        ReportsNameStarts,
        "nodes=5 founded=E,ABC heirs=1D victims=A images=2 recoveries=1 unheard=1 stepwise=1",
    ),
    (SeedRechecked, "nodes=5 founded=E,ABC heirs=1D victims=ABC writes=1 deaths=1 recoveries=1 unheard=1"),
    (
        ChartersRechecked,
        "nodes=6 founded=F,ABC aims=1D heirs=1E victims=ABC moves=1 deaths=1 recoveries=1 unheard=1",
    ),
    (Fence, "nodes=5 founded=E,ABC heirs=1D victims=ABC deaths=1 recoveries=1 unheard=1"),
    (StartsAsk, "nodes=5 founded=E,ABC heirs=1D recoveries=1 unheard=2 restarts=2"),
    (
        RefusalsCarryDecrees,
        "nodes=5 founded=E,ABC heirs=1D victims=AB recoveries=1 unheard=2 retires=2 restarts=2",
    ),
    (ForgetFirst, "nodes=4 founded=D,A heirs=1BC,1A victims=C writes=1 deaths=1 recoveries=2 unheard=1"),
    (Freeze, "nodes=5 founded=E,ABC heirs=1D victims=ABC writes=2 deaths=2 recoveries=1"),
    (ResumeNamesEra, "nodes=4 founded=D,A heirs=1B,1C victims=AB writes=2 deaths=2 recoveries=2"),
    (ResumeNamesEra, "nodes=4 founded=D,A heirs=1B,1C victims=AB writes=2 strays=1 deaths=2 recoveries=2"),
    (ResumeShutFirst, "nodes=5 founded=E,ABC heirs=1D victims=ABC writes=1 revokes=1 deaths=2 recoveries=1"),
    (ListsEndBeforeJoint, "nodes=4 founded=ABC aims=0ABD victims=C deaths=1 moves=1 heals=1"),
    (RetiredHaveStored, "nodes=6 founded=ABC aims=0ABD victims=EF deaths=2 retires=2 moves=1 heals=1"),
    (
        ExtendsCertifiedHeads,
        "nodes=5 founded=E,ABC heirs=1D victims=AB writes=1 revokes=1 forgeries=1 deaths=2 recoveries=1",
    ),
    (
        CopiesMayPartAtResume,
        "nodes=4 founded=D,A heirs=1BC,1B victims=C writes=2 deaths=1 recoveries=2 unheard=1",
    ),
    (
        SeatIsTakenOnce,
        "nodes=4 founded=D,A heirs=1B aims=1C victims=A deaths=1 moves=1 erasures=1 recoveries=1 stepwise=1",
    ),
    (
        StoringForgetsNothing,
        "nodes=5 founded=E,ABC heirs=1D victims=A writes=1 deaths=1 recoveries=2 unheard=1 stepwise=1",
    ),
    (
        AncestorsSkipLaterEras,
        "nodes=5 founded=D,ABC aims=2E heirs=2C victims=E writes=1 carves=1 moves=1 deaths=1 recoveries=1 unheard=2",
    ),
    (
        CursorsCompareRoots,
        "nodes=4 founded=D,A heirs=1B,1C victims=B writes=2 deaths=1 recoveries=2 unheard=1",
    ),
];

/// For each limit, bounds within which a promise breaks unless the judge excuses it.
pub const LIMITS: &[(Limit, &str)] = &[
    (Limit::PresentMajority, "nodes=4 founded=ABC victims=ABC writes=1 images=2"),
    (Limit::Outsiders, "nodes=4 founded=A aims=0B victims=A admits=3 moves=1 images=1"),
    (
        Limit::ForgottenMove,
        "nodes=4 founded=A,B aims=1C heirs=0D victims=AB moves=1 deaths=1 images=1 recoveries=1 unheard=1",
    ),
    (Limit::NamedLost, "nodes=5 founded=E,ABC heirs=1D recoveries=1 unheard=2"),
];

/// Exhaustive searches of cold starts, which take too long for a test. CI runs them on a large machine.
pub const COLD_STARTS: &[&str] = &[
    // A carve-out whose child moves away, a roster that is carved out, and a list of nodes that grows.
    "nodes=7 founded=G,ABC aims=2DEF victims=ABC carves=1 moves=1 images=3",
    "nodes=5 founded=A roster=1 aims=0B,1C carves=1 moves=2 images=3",
    "nodes=6 founded=A aims=0B,0F admits=4 moves=2 images=3 victims=ABC",
    // Former and present members from images.
    "nodes=7 founded=G,ABC aims=1DEF victims=ABC moves=1 writes=1 images=3 reboots=1",
    "nodes=5 founded=E,ABC aims=1ABD victims=ABCD moves=1 writes=1 images=3 reboots=1",
    "nodes=7 founded=G,ABCDE aims=1ABCDF victims=ABCDE moves=1 images=4",
    "nodes=7 founded=ABC aims=0DEF victims=ABCD moves=1 images=4",
    "nodes=5 founded=ABC victims=ABC writes=2 copies=2 images=1 vouches=1 reboots=1",
    "nodes=4 founded=ABC victims=ABC writes=2 relocations=1 reboots=1",
    // Power cuts need no operator.
    "nodes=5 founded=ABC aims=0ABD,1BCE carves=1 moves=1 reboots=2 heals=1",
    "nodes=5 founded=ABC roster=1 aims=0ABD,1BCE carves=1 moves=1 reboots=2 heals=1",
];

/// Exhaustive searches of recoveries and retirements, which take longer still and are run by hand.
pub const RECOVERIES: &[&str] = &[
    // One recovery, with survivors that are cut off and wrongly named lost.
    "nodes=6 founded=F,ABC heirs=1CDE victims=ABC writes=2 strays=1 deaths=2 images=2 recoveries=1 unheard=2",
    "nodes=6 founded=ABC heirs=0CDE victims=ABC writes=1 images=3 deaths=2 recoveries=1 unheard=2",
    "nodes=5 founded=A,B aims=1C heirs=0D moves=1 writes=1 images=2 deaths=1 recoveries=1 unheard=1",
    "nodes=5 founded=E,A aims=2B,1D heirs=1C,2C carves=1 moves=1 writes=1 images=1 deaths=1 recoveries=1 unheard=1",
    "nodes=5 founded=A roster=1 heirs=0B,1C carves=1 writes=1 images=3 deaths=1 recoveries=1 unheard=1",
    // Two recoveries.
    "nodes=5 founded=E,ABC heirs=1BCD victims=ABC writes=2 copies=2 recoveries=2 unheard=2",
    "nodes=4 founded=D,A heirs=1B,1C victims=ABC writes=2 revokes=1 deaths=1 images=1 recoveries=2 unheard=1",
    "nodes=5 founded=E,A heirs=1B,1C aims=1D victims=ABD moves=1 images=2 recoveries=2 unheard=1",
    "nodes=4 founded=A heirs=0B,0C writes=2 images=3 recoveries=2 unheard=1",
    // Nodes that another committee's decree has named lost.
    "nodes=6 founded=A,B aims=0C,0E heirs=1D victims=A moves=2 images=1 recoveries=1 unheard=3",
    // Retired nodes that run on.
    "nodes=6 founded=A aims=0B victims=ACDE moves=1 retires=2 images=2",
    // Faults, moves and repeats between the steps of a recovery.
    "nodes=5 founded=E,ABC heirs=1CD victims=ABCD writes=1 deaths=1 images=2 recoveries=1 unheard=1 stepwise=1",
    "nodes=5 founded=E,ABC heirs=1D aims=1D victims=ABC moves=1 deaths=1 images=1 recoveries=1 unheard=1 stepwise=1",
    "nodes=5 founded=ABC heirs=0D aims=0D,0E victims=ABC moves=1 deaths=1 images=1 recoveries=1 unheard=1 stepwise=1",
    "nodes=5 founded=E,A heirs=1BCD aims=1E victims=AB deaths=1 moves=1 erasures=1 images=1 recoveries=1 stepwise=1",
    "nodes=4 founded=D,A heirs=1B,1C victims=ABC writes=2 deaths=1 images=1 recoveries=2 unheard=1 stepwise=1",
    "nodes=4 founded=A heirs=0B,0C writes=1 images=1 recoveries=2 unheard=1 stepwise=1",
];

/// Bounds for random walks, which take each of them with and without `stepwise`.
pub const WALKS: &[&str] = &[
    "nodes=7 founded=G,ABC aims=1DEF,1ABD,1ABC writes=1 moves=2 reboots=2 images=6 copies=2 vouches=2",
    "nodes=8 founded=ABC aims=0DEF,0ABD,1DEF,1ABC,2BCE,0ABC writes=1 moves=3 carves=2 images=6 admits=2",
    "nodes=6 founded=A roster=1 aims=0B,1B,0C,1C,2B,1D writes=1 moves=3 carves=2 images=4 admits=2",
    "nodes=8 founded=ABCDE aims=0ABCFG,1DEFGH heirs=0DEFGH carves=1 moves=2 writes=1 images=6 deaths=3 recoveries=1 unheard=1",
    "nodes=6 founded=F,ABC heirs=1CDE,1D writes=3 revokes=1 strays=1 deaths=2 images=3 copies=2 recoveries=2 unheard=2 vouches=1",
    "nodes=5 founded=A heirs=0B,0C,1B,1C aims=0D,1D writes=2 carves=1 moves=1 deaths=2 images=2 recoveries=2 unheard=1",
    "nodes=7 founded=G,ABC heirs=1DEF,0F,1ABD aims=1DEF,1ABD,2DEF carves=1 writes=1 moves=2 reboots=1 images=5 deaths=3 recoveries=2 unheard=1",
    "nodes=6 founded=A roster=1 heirs=0B,1C,1D,2E aims=0B,1B,1C,2D writes=2 moves=2 carves=2 images=4 deaths=2 recoveries=2 unheard=1",
    "nodes=7 founded=A heirs=0B,0C,1D,2E aims=0B,0F,1B,1C,2D writes=1 moves=3 carves=2 images=4 deaths=2 recoveries=2 admits=2 unheard=2",
    "nodes=6 founded=ABC roster=1 heirs=0DEF,0ABD,1DEF,1ABD aims=0DEF,0ABD,1DEF,1ABC writes=2 carves=1 moves=2 deaths=2 images=5 copies=1 recoveries=2 unheard=1",
    "nodes=7 founded=ABC heirs=0CDE,1DEF,0EFG,1ABG aims=0DEF,1DEF,1ABD writes=2 revokes=1 carves=1 moves=2 deaths=3 images=4 copies=2 recoveries=2 unheard=2 reboots=1",
    "nodes=6 founded=A,B heirs=0C,0D,1E,2E aims=0F,1F,2D writes=2 carves=1 moves=2 deaths=2 images=4 recoveries=2 unheard=2",
    "nodes=7 founded=ABC heirs=0DEF,1DEF aims=0DEF,0ABG,1ABG writes=2 carves=1 moves=2 erasures=2 retires=2 restarts=2 deaths=2 images=4 recoveries=2 unheard=1",
];

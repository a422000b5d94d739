# A restart let a lost child's move in

Scripts: none
State: fixed

The simulator's random restores found it. A node that had been off during a restore told the restored members of a child that had been carved out and moved in the lost history. They restarted just then, and afterwards handed the child's namespaces to members that no longer had them. Nobody served those again, with all that had been saved there since the restore.

The members store the birth, so that they can bear the child again, and hold back its moves by an era that they had only in memory. Now the parent's replica judges a child's first move if the child has no era here, as it judges a birth.

The test is `nor_does_it_let_the_lost_childs_move_in`, which fails without the rule. After a restore, a child's earlier first move is learned one poll later.

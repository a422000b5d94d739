# A recovery undid a new operator's withdrawal of a ticket

Scripts: `recovery-drops-new-operators-withdrawal`
State: fixed

A model that tested 0.6.0 found it. An operator was admitted after the roster's last backup, and withdrew a ticket. The recovery dropped the withdrawal in silence, and the ticket counted again once the operator was admitted anew.

The plan repeated only what would count in the old roster, where the signer was no operator. A withdrawal reaches only its signer's own tickets, so from network version 13 the stewards' repeat of one counts whoever signed it. The plan now names every record that it cannot repeat: such a withdrawal below version 13, and a change of key of an operator or node that the roster has lost too. It also no longer waits for the former key of such a node, if the new key answers and shows the record.

The test is `a_recovery_repeats_the_withdrawal_of_an_operator_that_it_has_lost_and_names_its_change_of_key`. No format changes.

# An order missed some whom it was for, or was answered unread

Area: messages. Status: fixed.

**Found by** testers (models), with real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A guest who was `unverified` got texts, and no order | Orders passed only where the person's voice might | Such a device takes orders and answers them. It gives none until the press | `an_unverified_guest_gets_an_order_and_gives_none_until_a_press` |
| On a path of 576 bytes to a carrier, a long order or a deputy's move never crossed | Only links test their paths, and this is none | Such a datagram always goes in slices | `a_long_order_and_its_answers_cross_a_narrow_path_to_an_introducer` |
| A `Public` Update went only to the channels of its `Private` Alert | An empty list meant both everybody and the same as before | No list means the same as before | `a_public_update_of_a_private_alert_goes_to_everybody` |
| A newcomer had the orders in the order of their hashes | They were fetched by id | Each names those before it | `orders_stand_as_they_were_given_however_they_come`, `whoever_comes_later_is_shown_the_orders_as_they_were_given` |
| `acknowledge`, typed for an alert, also answered an order that came a second before | It answered both kinds | It answers the kind that has waited longer | `one_acknowledge_answers_an_alert_or_an_order_whichever_came_first` |
| `acknowledge MED-1` said that no order waited | An order was of no call | A channel's name picks the orders for it | The same |

**Cost.** What is over 528 bytes takes two or three datagrams to or from an introducer, on a wide path too.

# A late CAP Update ended its successor

Area: messages. Status: fixed.

**Found by** a tester (a model). It was new with the mend that lets a late Update end what it names.

**How it showed.** A feed keeps one identifier. The post missed message 1, and got Update 3 and then Update 2. No order stood.

**Cause.** A reference that fits no order exactly is matched by its identifier alone, since some senders get the time wrong. That took message 3 for message 1.

**Fix.** Such a guess never takes an order that was sent after the message which names it. No tester has tried this fix.

**Test.** `a_late_update_ends_no_later_message_of_the_same_identifier`.

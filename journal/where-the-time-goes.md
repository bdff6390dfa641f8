# Where the time goes

## The question for many machines

Where does the time to be on the air go in the whole `fleet`, and in the crowd of `crowd/incident`? A third of the fleet [is too much for 32 cores](fourth-release-fleet.md), and sixty hosts of four cores
broke `time` at the heal. So the smallest set that can answer is eighty such hosts and a director. The last runs measured the hosts more than the program, since some had half of their time stolen. This time each host's load is recorded beside each wait.

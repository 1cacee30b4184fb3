# A fleet that is weeks old

## The questions

1. Does a cluster that starts from folders of 30 days lose a sample or a window in two hours, through a round of patches and a lost centre? Is its memory level?

       ./run bench endurance here --dir FOLDER

   It needs about three cores and 15 GB, and exits with 1 if anything is lost, late or still growing.

2. Does the whole fleet keep up between two sites at 100 ms and 1% loss, through a cut, a store's rebuild and a power cut of one centre? One machine cannot say. The fleet's areas and their standbys need some 20 cores, a power cut must lose unsynced writes, and the link must carry 120 Mbit/s of real packets.

   The smallest cluster is eleven machines: five for the services, one for the sensors, four for the areas, and one that watches. The sensors' machine must reach both centres with no delay or loss.

       ./run bench endurance bundle --dir FOLDER --hosts MAIN-1 MAIN-2 BACKUP-1 BACKUP-2 WITNESS GRID AREAS-1 AREAS-2 AREAS-3 AREAS-4
       swingwatch node --dir FOLDER/init/bundles/MACHINE    # on each. The odd areas' machines are in the main centre
       ./run bench endurance watch --dir FOLDER/init/bundles/operator --duration 900

   The faults come from outside. `watch` prints each minute what is unacknowledged and how many stores are level. At the end it replays every frame. Each store takes 0.7 GB a minute, or 0.9 while its neighbour is away.

## How the folders are aged

The ledger has the catalogue, checkpoints and alarm log of 30 days, which is 1.6 million records, but most sealed segments are stubs. The stores have all 2,900 files of a 20-day retention, and the oldest expire during the run. Their batches hold no frames. So the run shows what the number of files and records costs, and not what their bytes do.

# The band `Na` became empty

**Found by** an independent tester (a model) of clients, at 9b0c7c3. Patch jobs got `band == ""`, and the release verified.

**Cause.** Texts for a missing value were compared in lower case, so `Na` equalled `NA`.

**Fix.** `Na` is text. The same mistake emptied a `job.row` column, and a text catalog's column, that had no other value.

**Tests.** `test_sodium_band_is_no_missing_value`, and a case of `test_csv_types_keep_every_value`.

**Cost.** An exposure table that writes a missing time as `Na` is refused by name.

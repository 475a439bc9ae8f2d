-- The pacing query's totals by step, from `weir export --step`. See docs/how-to/export.md.
CREATE TABLE pacing_step_rows (
  id text PRIMARY KEY,
  source text NOT NULL,
  kind text NOT NULL,
  step_start bigint NOT NULL,
  step_end bigint NOT NULL,
  covers_from bigint NOT NULL,
  covers_to bigint NOT NULL,
  complete boolean NOT NULL,
  rows bigint,
  campaign_id text,
  region text,
  spend float8, spend_low float8, spend_high float8,
  impressions float8, impressions_low float8, impressions_high float8,
  clicks float8, clicks_low float8, clicks_high float8,
  ctr float8, ctr_low float8, ctr_high float8,
  basis text,
  confidence float8,
  degraded boolean,
  reasons text
);

-- A B-tree refuses long text, and one such campaign would stop the sink, so only its start is indexed.
CREATE INDEX ON pacing_step_rows (left(campaign_id, 100), step_start);
CREATE INDEX ON pacing_step_rows (step_start);

CREATE VIEW pacing_steps AS
SELECT to_timestamp(step_start / 1000.0) AS time, *
FROM pacing_step_rows WHERE kind = 'row' AND source = 'total';

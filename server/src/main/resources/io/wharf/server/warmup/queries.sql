-- One statement on each line. :name is a random value of the WarmupColumn with that name.
SELECT * FROM facts WHERE id = :id
SELECT id, label, amount, created FROM facts WHERE id = :id
SELECT id, parent, quantity, ratio, note FROM facts WHERE id IN (:id, :id, :id, :id, :id) ORDER BY id
SELECT * FROM parents WHERE id = :parent
SELECT title FROM labels WHERE label = :label
SELECT f.id, f.label, f.created, p.name FROM facts f JOIN parents p ON p.id = f.parent WHERE f.id = :id
SELECT count(*), sum(total), min(created), max(created) FROM facts WHERE parent = :parent
SELECT count(*), sum(amount), avg(ratio), max(total) FROM facts WHERE parent = :parent AND created >= :created
SELECT label, count(*), sum(amount), avg(quantity) FROM facts WHERE parent = :parent GROUP BY label ORDER BY label
SELECT created::date, count(*), sum(ratio) FROM facts WHERE parent = :parent AND created > :created GROUP BY 1 ORDER BY 1 DESC
SELECT count(DISTINCT quantity), count(*) FILTER (WHERE label = :label), coalesce(sum(CASE WHEN flag THEN total ELSE 0 END), 0) FROM facts WHERE parent = :parent
SELECT id, label, amount, created FROM facts WHERE parent = :parent ORDER BY created DESC, id DESC LIMIT 20
SELECT id, total, note FROM facts WHERE parent = :parent AND label <> :label AND note IS NOT NULL ORDER BY amount DESC, id LIMIT 10
SELECT id, created, label FROM facts ORDER BY created DESC, id LIMIT 10
SELECT id, parent, amount FROM facts WHERE created >= :created ORDER BY amount DESC, id LIMIT 10
SELECT id, label FROM facts WHERE id > :id ORDER BY id LIMIT 25
SELECT count(*), max(id), max(created) FROM facts
SELECT label, count(*), sum(total), sum(amount) FROM facts GROUP BY label ORDER BY label
SELECT label, count(*), sum(amount), max(created) FROM facts WHERE created >= :created GROUP BY label
SELECT date_trunc('minute', created), count(*), avg(amount) FROM facts WHERE created > now() - interval '5 minutes' GROUP BY 1 ORDER BY 1
SELECT parent, count(*), sum(total) FROM facts WHERE created >= :created AND created < now() GROUP BY parent ORDER BY 3 DESC, 1 LIMIT 10
SELECT kind, quantity, count(*), sum(ratio) FROM facts WHERE created >= :created AND label IN ('label 1', 'label 2') GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 3 DESC, 1, 2 LIMIT 10
SELECT p.category, count(*), sum(f.amount) FROM facts f JOIN parents p ON p.id = f.parent WHERE f.created >= :created GROUP BY 1 ORDER BY 1
SELECT l.title, p.name, count(*), sum(f.quantity * f.total) FROM facts f JOIN parents p ON p.id = f.parent LEFT JOIN labels l USING (label) WHERE f.parent = :parent GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 5
SELECT name, (SELECT max(created) FROM facts WHERE parent = p.id) FROM parents p WHERE id = :parent
-- The projections and the B-tree of history serve these.
SELECT id, label, amount, created FROM history WHERE note = :note
SELECT count(*), sum(amount), avg(quantity), max(quantity) FROM history WHERE parent = :parent AND created >= now() - (:quantity || ' hours')::interval
SELECT label, count(*), sum(amount) FROM history WHERE parent = :parent AND created >= :created::timestamptz - interval '30 days' AND created < :created GROUP BY label ORDER BY label
SELECT count(*) FILTER (WHERE label = 'label 1'), sum(CASE WHEN label = 'label 2' THEN amount ELSE 0 END) FROM history WHERE parent = :parent AND created >= now() - interval '20 days'
SELECT date_trunc('day', created), count(*), sum(amount) FROM history WHERE parent = :parent AND created >= now() - interval '30 days' GROUP BY 1 ORDER BY 1
SELECT l.title, count(*), sum(h.amount) FROM history h JOIN labels l USING (label) WHERE h.parent = :parent AND h.created >= now() - interval '30 days' GROUP BY 1 ORDER BY 1
SELECT id, created, label, amount FROM history WHERE parent = :parent AND created >= now() - interval '30 days' ORDER BY created DESC LIMIT 20
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY quantity), count(*) FROM history WHERE parent = :parent AND created >= now() - interval '3 days'
SELECT count(*), sum(amount), avg(quantity), max(quantity) FROM history WHERE kind = :kind AND created >= now() - :parent * interval '10 minutes'
SELECT label, count(*), sum(amount) FROM history WHERE created >= now() - :parent * interval '10 minutes' AND created < :created GROUP BY label ORDER BY label
SELECT date_trunc('hour', created), count(*), sum(amount) FROM history WHERE kind = :kind AND created >= now() - :parent * interval '1 minute' GROUP BY 1 ORDER BY 1
SELECT p.name, count(*), sum(h.amount) FROM history h JOIN parents p ON p.id = h.quantity WHERE h.created >= now() - :parent * interval '10 minutes' GROUP BY 1 ORDER BY 3 DESC LIMIT 10

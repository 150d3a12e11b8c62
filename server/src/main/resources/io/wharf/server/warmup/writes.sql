-- One statement on each line. :name is a random value of the WarmupColumn with that name.
UPDATE facts SET label = :label, total = total + 1, created = now() WHERE id = :id
UPDATE facts SET amount = :amount, note = :note WHERE id IN (:id, :id, :id)
DELETE FROM facts WHERE id = :id

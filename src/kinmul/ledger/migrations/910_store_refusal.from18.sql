-- Why a store node last refused to start. That refusal stands for as long as `lacking` says the same.
ALTER TABLE marks ADD store_refusal text;
UPDATE marks SET store_refusal = lacking WHERE only_row AND lacking LIKE 'the store is behind the ledger%';

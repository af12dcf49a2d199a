"""A ledger on several machines: PostgreSQL under Patroni, which elects its primary through etcd."""

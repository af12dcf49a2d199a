"""VCF and BCF. Like plink2, these readers judge only the fields that they use."""

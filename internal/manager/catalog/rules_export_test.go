package catalog

func (r *reader) CountRules() int { return len(r.Rules) }

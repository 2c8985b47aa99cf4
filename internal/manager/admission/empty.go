package admission

// WithoutData returns the pool as it would be if all files were removed and all uploads ended.
func (p Pool) WithoutData() Pool {
	empty := Pool{DefaultReplicas: p.DefaultReplicas}
	for _, site := range p.Sites {
		site.FreeBytes = site.CapacityBytes
		empty.Sites = append(empty.Sites, site)
	}
	return empty
}

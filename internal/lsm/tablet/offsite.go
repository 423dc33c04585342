package tablet

// Offsite reports whether the slice's file is in an off-site copy that its table was restored from.
func (s *Slice) Offsite() bool { return s.Section.File.Volume.Offsite() }

// OffsiteBytes is about the size of those slices. It is zero only if there are none.
func (c Contents) OffsiteBytes() (total int64) {
	for i := range c.Slices {
		if s := &c.Slices[i]; s.Offsite() {
			total += max(s.Bytes, 1)
		}
	}
	return total
}

// StoppedAt returns an Env that writes as e does, and whose horizon stands still. It is for a tablet that takes no writes.
func (e *Env) StoppedAt(horizon int64) *Env {
	stopped := NewEnv(e.cache, func() int64 { return horizon })
	stopped.Fine = e.Fine
	return stopped
}

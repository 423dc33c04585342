package block

type encoder struct{}

func newEncoder(Effort) *encoder                          { return nil }
func (e *encoder) release()                               {}
func (e *encoder) keys(dst []byte, c *column) []byte      { return e.column(dst, c) }
func (e *encoder) repeating(dst []byte, c *column) []byte { return e.column(dst, c) }
func (e *encoder) cells(dst []byte, f, q, v *column) []byte {
	return e.column(e.column(e.column(dst, f), q), v)
}
func (e *encoder) column(dst []byte, c *column) []byte {
	for i := range c.count {
		dst = append(appendInt(dst, len(c.at(i))), c.at(i)...)
	}
	return dst
}

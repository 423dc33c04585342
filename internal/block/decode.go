package block

type decoder struct{ reader }

func newDecoder(b []byte) *decoder { return &decoder{reader{rest: b}} }
func (d *decoder) release()        {}
func (d *decoder) column(c *column, count, room int) int {
	c.reset()
	for range count {
		c.add(d.bytes(d.int(room)))
	}
	return c.size()
}

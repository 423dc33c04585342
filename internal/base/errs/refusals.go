package errs

// Refusals are the different final errors of one write, by message.
type Refusals map[string]error

// maxRefusals bounds them, since a few bytes of request can stand for a hundred thousand bad entries.
const maxRefusals = 256

// Share returns an error to keep in place of err, and of the same kind.
func (r *Refusals) Share(err error) error {
	kind := KindOf(err)
	if !kind.Final() {
		return err
	}
	if *r == nil {
		*r = Refusals{}
	}
	if (*r)[err.Error()] == nil && len(*r) >= maxRefusals {
		err = New(kind, "the entry is refused (kind %d), and the write has too many different faults to tell: mend the earlier ones, and send it again", kind)
	}
	if (*r)[err.Error()] == nil {
		(*r)[err.Error()] = err
	}
	return (*r)[err.Error()]
}

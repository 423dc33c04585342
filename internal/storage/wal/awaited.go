package wal

// awaited is a failure of a seal that the return of a storage node, on its own disk, may end.
type awaited struct {
	node string
	error
}

func (a awaited) Unwrap() error { return a.error }

// Awaited returns the names of the storage nodes that an error of Seal waits for. Some may come twice.
func Awaited(err error) (nodes []string) {
	switch e := err.(type) { //nolint:errorlint // All of them are wanted, and errors.As finds only the first.
	case awaited:
		return append(Awaited(e.error), e.node)
	case interface{ Unwrap() error }:
		return Awaited(e.Unwrap())
	case interface{ Unwrap() []error }:
		for _, part := range e.Unwrap() {
			nodes = append(nodes, Awaited(part)...)
		}
	}
	return nodes
}

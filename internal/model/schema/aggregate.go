package schema

// Aggregate says how a family combines the numbers that are added to one cell.
// The numbers are stored.
type Aggregate uint8

// The aggregates.
const (
	Plain Aggregate = iota // The family is no aggregate.
	Sum                    // It wraps around.
	Min
	Max
)

// Fold returns the value of a cell that held have, once n has been added to it.
func (a Aggregate) Fold(have, n int64) int64 {
	switch a {
	case Min:
		return min(have, n)
	case Max:
		return max(have, n)
	}
	return have + n
}

// String is empty for Plain.
func (a Aggregate) String() string {
	return map[Aggregate]string{Sum: "sum", Min: "min", Max: "max"}[a]
}

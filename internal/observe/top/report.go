package top

import "github.com/terntables/tern/internal/base/ids"

// LeastLoad keeps out of a ranking what has all but stopped.
const LeastLoad = 0.5

// Report has the rates of a server's busiest, or of a cluster's.
type Report struct {
	Tables  []Entry[ids.Table]
	Tablets []Entry[Tablet]
	Callers []Entry[Caller]
}

// Tablet is one on a server. The leading master fills in Server.
type Tablet struct {
	_          struct{} `cbor:",toarray"`
	Table      ids.Table
	Start, End []byte
	Server     string
}

// Caller is who works on a table.
type Caller struct {
	_     struct{} `cbor:",toarray"`
	Table ids.Table
	Token string // Its name. Empty without TLS, and for a machine's certificate.
	Host  string
}

// Sum adds up a multiple of some reports, and keeps the n busiest of each kind.
func Sum(reports []Report, times float64, n int) Report {
	type place struct {
		table              ids.Table
		start, end, server string
	}
	tables, tablets, callers := Tally[ids.Table]{}, Tally[place]{}, Tally[Caller]{}
	for _, r := range reports {
		tables.Add(r.Tables, times)
		callers.Add(r.Callers, times)
		for _, e := range r.Tablets {
			at := place{e.Key.Table, string(e.Key.Start), string(e.Key.End), e.Key.Server}
			tablets[at] = tablets[at].Plus(e.Work.Times(times))
		}
	}
	sum := Report{Tables: tables.Busiest(n, LeastLoad), Callers: callers.Busiest(n, LeastLoad)}
	for _, e := range tablets.Busiest(n, LeastLoad) {
		at := Tablet{Table: e.Key.table, Start: []byte(e.Key.start), End: []byte(e.Key.end), Server: e.Key.server}
		sum.Tablets = append(sum.Tablets, Entry[Tablet]{Key: at, Work: e.Work})
	}
	return sum
}

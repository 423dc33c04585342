package wire

import "github.com/terntables/tern/internal/rpc"

// GetTop is a call to the leading master. Its reply has keys and the names of tokens, and so is for admins.
const GetTop = rpc.Method[rpc.None, Top]("top")

// Top has the busiest of the last seconds, the busiest first.
type Top struct {
	Seconds float64      `json:"seconds"` // Over which the rates are means.
	Tables  []BusyTable  `json:"tables"`
	Tablets []BusyTablet `json:"tablets"`
	Callers []BusyCaller `json:"callers"`
}

// BusyTable is the work on a table, or on a part of it.
type BusyTable struct {
	Table string `json:"table"`
	// Load is the work in cells written a second, or what costs as much.
	Load          float64 `json:"load"`
	WritesPerS    float64 `json:"writes_per_s"` // In cells.
	ReadsPerS     float64 `json:"reads_per_s"`
	ReadBytesPerS float64 `json:"read_bytes_per_s"` // Before compression and filters.
}

// BusyTablet has its keys as the command line reads them. An open end is empty.
type BusyTablet struct {
	BusyTable
	StartKey string `json:"start_key"`
	EndKey   string `json:"end_key"`
	Server   string `json:"server"`
}

// BusyCaller is the work of one token from one host.
type BusyCaller struct {
	BusyTable
	Token string `json:"token"`
	Host  string `json:"host"`
}

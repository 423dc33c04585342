package wire

import "github.com/terntables/tern/internal/rpc"

// ReserveTimestamps returns the start of a span of a table's timestamps that the leading master has given to no other caller.
const ReserveTimestamps = rpc.Method[ReserveTimestampsRequest, int64]("reserve-timestamps")

// MaxReservedMicros bounds one span, and so how far it can put off another.
const MaxReservedMicros = 1_000_000

// ReserveTimestampsRequest asks for the first free span of Micros that begins at From or later.
type ReserveTimestampsRequest struct {
	Name         string
	From, Micros int64
}

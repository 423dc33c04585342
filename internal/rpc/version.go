package rpc

import (
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
)

// Each frame begins with the protocol's version, so neither end acts on a byte from a peer that has another.
// It differs from each earlier one in two bits, so that a flipped bit cannot pass for a refusal.
const version = 8

// earlierVersions are those of cluster versions 1 and 2, of 3 to 6, and of 7.
var earlierVersions = []byte{1, 2, 7}

// ErrEarlierVersion is in the error of a call to a node of such a program. The node has refused the call.
var ErrEarlierVersion = errs.New(errs.Unreachable, "it runs an earlier version of Tern, which this one does not talk to: "+
	"stop every node of the cluster, and then start them all with the new program")

// refuseEarlierCaller says goodbye in a frame that the caller can read. The refusal is final, so that a client reports it at once.
func (s *session) refuseEarlierCaller() {
	why := errs.New(errs.Precondition, "the cluster runs a later version of Tern than this program: "+
		"install the new tern command, or rebuild the program with the new Go client")
	_ = s.writeFrameOf(s.peerVersion, frameGoodbye, codec.Marshal(why))
}

package mqtt

// The answer to a ping lies behind the messages that the broker has sent, and mosquitto sends a backlog far beyond the window.
// A full bridge takes no more of them until a round ends, and that round may wait for the answer. So the reader then reads ahead.

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/eclipse/paho.golang/packets"
)

// maxAheadBytes bounds the packets that wait undecoded. It has room for about a million readings.
const maxAheadBytes = 128 << 20

// next returns the connection's next packet. Only its reader may call it.
func (c *conn) next() (*packets.ControlPacket, error) {
	if c.ahead.Len() == 0 {
		c.ahead = bytes.Buffer{}
		if c.aheadErr != nil {
			return nil, c.aheadErr
		}
		return packets.ReadPacket(c.in)
	}
	return packets.ReadPacket(&c.ahead)
}

// hasMore reports whether next has something that it need not wait for.
func (c *conn) hasMore() bool { return c.ahead.Len()+c.in.Buffered() > 0 }

// readAhead keeps packets for next until all pings are answered. Only the connection's reader may call it.
func (c *conn) readAhead() {
	for c.aheadErr == nil && c.pongs.Load() < c.pings.Load() {
		if c.ahead.Len() >= maxAheadBytes {
			c.overflows.Add(1)
			return
		}
		whole := c.ahead.Len()
		if c.aheadErr = c.keepPacket(); c.aheadErr != nil {
			c.ahead.Truncate(whole)
			c.ended.Store(true)
		}
	}
}

func (c *conn) keepPacket() error {
	kind, err := c.in.ReadByte()
	if err != nil {
		return err
	}
	length, err := binary.ReadUvarint(c.in) // MQTT's lengths have that encoding.
	if err != nil {
		return err
	}
	if kind>>4 == packets.PINGRESP && length == 0 {
		c.pongs.Add(1)
		return nil
	}
	c.ahead.Write(binary.AppendUvarint(append(c.ahead.AvailableBuffer(), kind), length))
	_, err = io.CopyN(&c.ahead, c.in, int64(length))
	return err
}

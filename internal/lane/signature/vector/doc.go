// Package vector checks groups of ed25519 signatures under ZIP-215 in eight lanes, with AVX-512 IFMA or with AVX2.
//
// It is the only cryptography of our own, so package signature never takes its word for a rejection, and tests it before
// it is used. It handles only public data, and nothing here runs in constant time.
//
// # The check
//
// A signature (R, s) of key A holds if 8(R + kA - sB) is the identity, where k is the hash of R, A and the message.
// A group is checked by the sum of those under random weights z, each of which takes 2^128 values. A key enters the sum
// once, however many signatures it has. The factor of 8 removes every part of small order, so a scalar may be replaced by
// any other that is congruent modulo the group's order, and a group holds if each of its signatures does.
//
// The sum is computed by the bucket method, with signed digits of 8 bits, or of 4 in a small group. Each lane takes one
// window. So no two lanes share a bucket, and nothing is sorted. The formulas for points are complete on this curve.
//
// # Bounds with IFMA
//
// An element has five limbs of 64 bits, in radix 2^51. The multiplier reads only 52 bits of each operand.
//
//	tight   every limb is under 2^51 + 2^18
//	loose   every limb is under 2^59
//
//	operation   operands    result, and why
//	carry       any         tight: a carry is under 2^13, and 19 times that is under 2^18
//	product     tight       loose, as follows
//	sum         loose       under 2^60
//	difference  loose       x + 512p - y; each limb of 512p is over 2^59 and under 2^60, so none borrows
//	freeze      loose       canonical: after a carry the value is under 2p, and p is taken off if value + 19 reaches 2^255
//
// The low half of a limbs' product is under 2^52. The high half is at most 2^50 + 2^18, and counts twice in the next
// column. Column 0 has one low half, and column 5 has four low and five high ones, so the largest limb of a product is
// under (1 + 19 * 6.51) * 2^52, which is under 2^59. A square has the same columns.
//
// A point's coordinates are loose, and a decoded point's y+x, y-x and ±2dxy are tight. With A, B, C and Z loose:
//
//	addition    y-x and E = B-A are under 2^59 + 2^60; y+x and H = B+A under 2^60; F = 2Z-C under 2^61; G = 2Z+C under 2^61
//	doubling    H = A+B is under 2^60; E = H-(x+y)^2 under 2^61; G = A-B under 2^61; F = G+2Z under 2^62
//
// Each of those is carried before it is multiplied.
//
// # Bounds with AVX2
//
// An element has ten limbs of 32 bits, whose widths are 26 and 25 in turn. Its size is the largest ratio of a limb to 2^width.
//
//	tight   the size is under 1.01
//
//	operation   operands                result, and why
//	carry       any                     tight: a carry is under 2^7, and 19 times that is under 2^12
//	sum         sizes a and b           a + b
//	difference  size a, and tight       a + 2, since it adds 2p, whose limbs exceed a tight one's
//	product     sizes a and b           tight, if b <= 3.3 and a * b <= 32, as follows
//	square      size a <= 3.3           tight
//	freeze      tight                   canonical, as above
//
// A limb of the second operand is multiplied by 19 in 32 bits, which needs b < 2^6/19. A limb of the first is doubled, and
// in a square an odd one is quadrupled, which needs a < 32. Column 0 is the largest, with (1 + 19 * 6.5) * 2^52 * a * b, so
// that with its carry it fits 64 bits. The carries run through the limbs 0 4 1 5 2 6 3 7 4 8 9 0. That leaves limb 1 under
// 2^25 + 2^18, limb 5 under 2^25 + 2^13, and all others within their widths.
//
// A point's coordinates are tight. The products take these sizes, of which the largest is 5.03 * 3.01:
//
//	addition    (y-x)(y'-x') 3.01 * 3.01; (y+x)(y'+x') 2.02 * 2.02; E 3.01, F 4.02, G 3.03 and H 2.02 in FE, GH, FG and EH
//	doubling    (x+y)^2 2.02; E is carried; F 5.03, G 3.01 and H 2.02 in the same four
//
// # Bounds on scalars
//
// A weight's magnitude is under 2^128, k is under 2^512, and a group has at most [MaxGroup] signatures. So a key's scalar is
// under 2^653, and fits the 704 bits of a [sum] with its sign. It is reduced to under 2^254, and with the offset of its
// signed digits it is under 2^256.
package vector

//go:generate go run ./internal/gen

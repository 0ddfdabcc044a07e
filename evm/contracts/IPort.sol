// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.0;

IPort constant PORT = IPort(address(0x4d4200));

/// Port connects an instance's contracts to the purse, which carries assets from one leg of a bundle to the next.
/// An asset is known by its name, such as "USD". Amounts in the purse have 64 bits.
interface IPort {
    /// A value that an earlier leg returned, and that the node has put into this leg's call.
    struct Fed {
        bytes32 application; // that returned it
        address actor; // for whom that leg acted
        bytes32 call; // keccak256 of that leg's call without padding; zero if it was itself fed, or the value is no word
        uint256 index; // among that leg's values
        uint256 value;
    }

    event Exported(bytes32 indexed asset, address token, uint96 scale);
    event AdminChanged(address admin);

    /// Returns the ERC-20 token that stands for an asset in this instance. That of another application's asset
    /// has six decimals, and exists from the first time that it is taken.
    function tokenOf(bytes32 asset) external view returns (address);

    function inPurse(bytes32 asset) external view returns (uint256);

    /// Takes an amount from the purse, or with type(uint256).max all that it holds, and sends `to` the tokens.
    /// Only the leg's sender and the contract that the leg calls may do so.
    function take(bytes32 asset, uint256 amount, address to) external returns (uint256 taken);

    /// Puts the caller's tokens into the purse. For an exported token, approve Port first.
    function give(bytes32 asset, uint64 amount) external;

    /// Returns the values that were fed into this leg, counted from 0. A value in the calldata may have been typed.
    function fed(uint256 i) external view returns (Fed memory);

    /// Lets a token travel as INSTANCE-SYMBOL. One unit in the purse is `scale` of the token's. Only the admin may.
    function export(string calldata symbol, address token, uint96 scale) external returns (bytes32 asset);

    function setAdmin(address next) external;

    /// If the instance's config names a coin, these change its tokens into the native coin and back, at 10^12 wei a unit.
    function toNative(uint64 amount, address to) external;
    function fromNative(address to) external payable;
}

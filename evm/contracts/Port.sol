// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Clones} from "@openzeppelin/contracts/proxy/Clones.sol";
import {IPort, PORT} from "./IPort.sol";

// The code of these two is in every instance's first state, so a change to it changes results.

/// Another application's asset, as an ERC-20. Each asset gets a clone of this that carries its name.
contract Asset is ERC20("", "") {
    modifier onlyPort() {
        require(msg.sender == address(PORT), "only Port may");
        _;
    }

    function symbol() public view override returns (string memory) { return string(Clones.fetchCloneArgs(address(this))); }
    function name() public view override returns (string memory) { return symbol(); }
    function decimals() public pure override returns (uint8) { return 6; }
    function mint(address to, uint256 amount) external onlyPort { _mint(to, amount); }
    function burn(address from, uint256 amount) external onlyPort { _burn(from, amount); }
}

/// The purse is this contract's transient storage. The application fills that before a leg, and reads it afterwards.
/// An asset's slot is its name. Slots that begin with a zero byte describe the leg: 0 has the contract that it calls,
/// 1 the number of fed values, and then come five for each of those. In an Ethereum transaction all are zero.
contract Port is IPort {
    using SafeERC20 for IERC20;

    struct Export {
        IERC20 token;
        uint96 scale;
    }

    address private constant ASSET = address(0x4d4201);
    uint256 private constant WEI_PER_UNIT = 1e12;

    // The application writes these three slots from its config.
    address public admin;
    bytes32 public instance;
    bytes32 public coin;

    mapping(bytes32 asset => Export) public exports;

    modifier onlyAdmin() {
        require(msg.sender == admin, "only the admin may");
        _;
    }

    function setAdmin(address next) external onlyAdmin {
        admin = next;
        emit AdminChanged(next);
    }

    function export(string calldata symbol, address token, uint96 scale) external onlyAdmin returns (bytes32 asset) {
        bytes memory name = bytes.concat(text(instance), "-", bytes(symbol));
        require(isSymbol(bytes(symbol)) && name.length <= 32, "bad symbol");
        require(scale > 0 && token.code.length > 0, "bad token or scale");
        asset = bytes32(name);
        require(exports[asset].scale == 0, "already exported");
        exports[asset] = Export(IERC20(token), scale);
        emit Exported(asset, token, scale);
    }

    function tokenOf(bytes32 asset) public view returns (address) {
        if (isOwn(asset)) return address(exports[asset].token);
        return Clones.predictDeterministicAddressWithImmutableArgs(ASSET, text(asset), 0);
    }

    function inPurse(bytes32 asset) public view returns (uint256) {
        require(asset[0] != 0, "no such asset");
        return load(uint256(asset));
    }

    function take(bytes32 asset, uint256 amount, address to) external returns (uint256) {
        require(msg.sender == tx.origin || uint160(msg.sender) == load(0), "not the leg's target");
        uint256 held = inPurse(asset);
        if (amount == type(uint256).max) amount = held;
        require(amount > 0 && amount <= held, "the purse has too little");
        store(asset, held - amount);
        if (isOwn(asset)) {
            exports[asset].token.safeTransfer(to, amount * exports[asset].scale);
        } else {
            address token = tokenOf(asset);
            if (token.code.length == 0) Clones.cloneDeterministicWithImmutableArgs(ASSET, text(asset), 0);
            Asset(token).mint(to, amount);
        }
        return amount;
    }

    function give(bytes32 asset, uint64 amount) external {
        require(load(0) != 0, "no purse here");
        address token = tokenOf(asset);
        require(token.code.length > 0, "no such token");
        if (isOwn(asset)) {
            uint256 due = uint256(amount) * exports[asset].scale;
            uint256 before = IERC20(token).balanceOf(address(this));
            IERC20(token).safeTransferFrom(msg.sender, address(this), due);
            require(IERC20(token).balanceOf(address(this)) == before + due, "the token keeps a fee");
        } else {
            Asset(token).burn(msg.sender, amount);
        }
        uint256 sum = inPurse(asset) + amount;
        require(sum <= type(uint64).max, "the purse is full");
        store(asset, sum);
    }

    function fed(uint256 i) external view returns (Fed memory) {
        require(i < load(1), "no such fed value");
        i = 2 + 5 * i;
        return Fed(bytes32(load(i)), address(uint160(load(i + 1))), bytes32(load(i + 2)), load(i + 3), load(i + 4));
    }

    function toNative(uint64 amount, address to) external {
        coinToken().burn(msg.sender, amount);
        (bool paid,) = to.call{value: amount * WEI_PER_UNIT}("");
        require(paid, "the payee takes no coins");
    }

    function fromNative(address to) external payable {
        require(msg.value % WEI_PER_UNIT == 0, "not a whole number of units");
        coinToken().mint(to, msg.value / WEI_PER_UNIT);
    }

    function coinToken() private view returns (Asset) {
        require(coin != 0, "the instance has no coin");
        return Asset(tokenOf(coin));
    }

    /// An asset is the instance's own if its name is the instance's, a hyphen and a symbol. That is the node's rule too.
    function isOwn(bytes32 asset) private view returns (bool) {
        for (uint256 i = text(asset).length; i > 1; i--) {
            if (asset[i - 1] == "-") return asset & ~(~bytes32(0) >> (8 * (i - 1))) == instance;
        }
        return false;
    }

    function isSymbol(bytes calldata symbol) private pure returns (bool) {
        for (uint256 i; i < symbol.length; i++) {
            bytes1 c = symbol[i];
            if (!(c >= "a" && c <= "z" || c >= "A" && c <= "Z" || c >= "0" && c <= "9" || c == "_")) return false;
        }
        return symbol.length > 0;
    }

    /// Returns a name without the zeros that fill its word.
    function text(bytes32 word) private pure returns (bytes memory b) {
        uint256 length;
        for (bytes32 rest = word; rest != 0; rest <<= 8) length++;
        b = bytes.concat(word);
        assembly ("memory-safe") { mstore(b, length) }
    }

    function load(uint256 slot) private view returns (uint256 word) { assembly { word := tload(slot) } }
    function store(bytes32 slot, uint256 word) private { assembly { tstore(slot, word) } }
}
